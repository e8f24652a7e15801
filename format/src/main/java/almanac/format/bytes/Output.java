package almanac.format.bytes;

/** Takes a file's bytes front to back. It must not keep the array. */
public interface Output {
    void write(byte[] bytes, int length);
}
