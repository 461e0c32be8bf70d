package tidecast;

/** Owns an object of the C library. One thread at a time may use it. */
abstract class Handle implements AutoCloseable {
  private long address;

  Handle(long result) {
    address = Library.address(result);
  }

  final long address() {
    if (address == 0) {
      throw new IllegalStateException("it is closed");
    }
    return address;
  }

  abstract void free(long handle);

  @Override
  public void close() {
    free(address);
    address = 0;
  }
}
