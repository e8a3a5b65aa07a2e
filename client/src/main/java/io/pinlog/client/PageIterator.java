package io.pinlog.client;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Iterates over the items of a paged query, and fetches one page ahead. */
final class PageIterator<P, T> implements Iterator<T> {
  /** Starts reading the page after {@code page}, or returns null after the last one. */
  interface PageReader<P> {
    @Nullable CompletableFuture<P> readNextPage(P page);
  }

  private final PageReader<P> reader;
  private final Function<P, List<T>> getItems;
  private @Nullable CompletableFuture<P> nextPage;
  private Iterator<T> items = Collections.emptyIterator();

  private PageIterator(
      CompletableFuture<P> firstPage, PageReader<P> reader, Function<P, List<T>> getItems) {
    this.nextPage = firstPage;
    this.reader = reader;
    this.getItems = getItems;
  }

  static <P, T> Stream<T> streamItems(
      CompletableFuture<P> firstPage, PageReader<P> reader, Function<P, List<T>> getItems) {
    return streamInOrder(new PageIterator<>(firstPage, reader, getItems));
  }

  static <T> Stream<T> streamInOrder(Iterator<T> iterator) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(iterator, Spliterator.ORDERED), /* parallel= */ false);
  }

  @Override
  public boolean hasNext() {
    while (!items.hasNext() && nextPage != null) {
      P page = Futures.await(nextPage);
      items = getItems.apply(page).iterator();
      nextPage = reader.readNextPage(page);
    }
    return items.hasNext();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return items.next();
  }
}
