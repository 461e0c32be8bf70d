package tidecast;

/** Where a listing goes on. Pass it back whole. */
public record ListCursor(long place, long seal) {}
