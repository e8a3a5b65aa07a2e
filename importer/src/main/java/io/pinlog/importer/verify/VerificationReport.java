package io.pinlog.importer.verify;

import java.util.List;

/** The result of comparing an import with its source. {@code mismatches} lists the first 100. */
public record VerificationReport(
    long streamCount, long recordCount, long mismatchCount, List<String> mismatches) {}
