package tidecast;

/**
 * Owns an object of the C library, which one thread at a time may use. So a call holds this object's monitor from
 * {@link #address} until it has copied the result. A Session's monitor is taken before a Write's.
 */
abstract class Handle implements AutoCloseable {
  private long address;

  Handle(long result) {
    address = Library.address(result);
  }

  final long address() {
    assert Thread.holdsLock(this);
    if (address == 0) {
      throw new IllegalStateException("it is closed");
    }
    return address;
  }

  abstract void free(long handle);

  @Override
  public synchronized void close() {
    free(address);
    address = 0;
  }
}
