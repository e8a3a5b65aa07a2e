package io.pinlog.fuzz;

import java.util.List;

/** A decoder and the property that it must have for every input. */
public interface FuzzTarget {
  /** Returns valid inputs, from which mutation starts. */
  List<byte[]> createSeeds() throws Exception;

  /**
   * Returns true if {@code input} was decoded and has the property, and false if the decoder
   * refused it with its documented exception. Anything thrown is a finding.
   */
  boolean checkInput(byte[] input) throws Exception;
}
