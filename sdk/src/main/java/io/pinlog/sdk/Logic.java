package io.pinlog.sdk;

import org.jspecify.annotations.Nullable;

/**
 * A deterministic state machine, declared with {@link Workflow}. It takes time, IDs and randomness
 * from the {@link Context}, and leaves I/O to an {@link EffectHandler}. Each step runs on a new
 * instance of the class, which needs a constructor without parameters.
 *
 * @param <S> the state: a record, or a class with a constructor without parameters
 * @param <E> the events: a record, or a sealed interface of records
 */
public interface Logic<S, E> {
  /** Returns the state before the first event. By default, the first event receives null. */
  default @Nullable S createInitialState() {
    return null;
  }

  /** Returns the next state. If it throws, neither its decisions nor its mutations are kept. */
  S applyEvent(S state, E event, Context context);

  /** Returns the record that queries show, so that the state's layout can change freely. */
  default Object createView(S state) {
    return state;
  }
}
