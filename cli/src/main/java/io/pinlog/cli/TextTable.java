package io.pinlog.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** Formats rows as left-aligned columns. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  public void addRow(Object... cells) {
    List<String> row = Arrays.stream(cells).map(String::valueOf).toList();
    for (int column = 0; column < row.size(); column++) {
      columnWidths[column] = Math.max(columnWidths[column], row.get(column).length());
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    StringJoiner lines = new StringJoiner("\n");
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        line.append(cell).repeat(' ', columnWidths[column] - cell.length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines.toString();
  }
}
