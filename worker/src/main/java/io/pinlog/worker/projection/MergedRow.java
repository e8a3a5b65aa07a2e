package io.pinlog.worker.projection;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fragments of one key, in blocks of slots that remember their merged values. A change
 * therefore repeats only its block's merge. Immutable, apart from those values.
 */
final class MergedRow {
  static final MergedRow EMPTY = new MergedRow(new TreeMap<>());

  private static final int BLOCK_SLOT_COUNT = 64;
  private static final int FRAGMENT_OVERHEAD_BYTES = 64;
  private static final int BLOCK_OVERHEAD_BYTES = 256;

  private static final class Block {
    static final Block EMPTY = new Block(new int[0], List.of());

    final int[] slots;
    final List<ByteString> values;
    final long weight;
    volatile @Nullable ByteString mergedValue;

    Block(int[] slots, List<ByteString> values) {
      this.slots = slots;
      this.values = values;
      long byteCount = BLOCK_OVERHEAD_BYTES;
      for (ByteString value : values) {
        // The merged value may be as large as its parts.
        byteCount += FRAGMENT_OVERHEAD_BYTES + 3L * value.size();
      }
      weight = byteCount;
    }

    Block applyChanges(Map<Integer, Optional<ByteString>> changesBySlot) {
      Map<Integer, ByteString> next = new TreeMap<>();
      for (int index = 0; index < slots.length; index++) {
        next.put(slots[index], values.get(index));
      }
      changesBySlot.forEach((slot, value) -> next.compute(slot, (_, _) -> value.orElse(null)));
      return new Block(
          next.keySet().stream().mapToInt(Integer::intValue).toArray(), List.copyOf(next.values()));
    }
  }

  private final NavigableMap<Integer, Block> blocksByFirstSlot;
  private volatile @Nullable ByteString mergedValue;

  private MergedRow(NavigableMap<Integer, Block> blocksByFirstSlot) {
    this.blocksByFirstSlot = blocksByFirstSlot;
  }

  /** An empty value deletes the fragment of its slot. */
  MergedRow applyChanges(NavigableMap<Integer, Optional<ByteString>> changesBySlot) {
    NavigableMap<Integer, Block> next = new TreeMap<>(blocksByFirstSlot);
    for (Integer slot = changesBySlot.ceilingKey(0); slot != null; ) {
      int firstSlot = slot - slot % BLOCK_SLOT_COUNT;
      Block block =
          next.getOrDefault(firstSlot, Block.EMPTY)
              .applyChanges(changesBySlot.subMap(firstSlot, firstSlot + BLOCK_SLOT_COUNT));
      next.compute(firstSlot, (_, _) -> block.values.isEmpty() ? null : block);
      slot = changesBySlot.ceilingKey(firstSlot + BLOCK_SLOT_COUNT);
    }
    return new MergedRow(next);
  }

  boolean isEmpty() {
    return blocksByFirstSlot.isEmpty();
  }

  /** Estimates the heap use in bytes. */
  long computeWeight() {
    long weight = 0;
    for (Block block : blocksByFirstSlot.values()) {
      weight += block.weight;
    }
    return weight;
  }

  /** Merges the fragments in the order of their slots. Each call must have the same merger. */
  ByteString getValue(Function<List<ByteString>, ByteString> merger) {
    ByteString value = mergedValue;
    if (value == null) {
      List<ByteString> parts = new ArrayList<>();
      for (Block block : blocksByFirstSlot.values()) {
        ByteString part = block.mergedValue;
        if (part == null) {
          part = RowTables.mergeValues(block.values, merger);
          block.mergedValue = part;
        }
        parts.add(part);
      }
      value = RowTables.mergeValues(parts, merger);
      mergedValue = value;
    }
    return value;
  }
}
