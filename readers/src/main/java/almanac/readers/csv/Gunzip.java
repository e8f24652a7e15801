package almanac.readers.csv;

import almanac.readers.gzip.GzipStream;
import almanac.readers.gzip.Inflaters;

/** Unzips gzip members (RFC 1952). */
final class Gunzip implements Unzipper {
    private final GzipStream stream;

    Gunzip(Inflaters inflaters) {
        stream = new GzipStream(inflaters);
    }

    @Override
    public void feed(byte[] piece) {
        stream.feed(piece);
    }

    @Override
    public boolean hasRoom() {
        return stream.hasRoom();
    }

    @Override
    public Slice poll() {
        byte[] bytes = stream.poll();
        if (bytes.length == 0 && stream.isDamaged()) {
            throw new CsvFault(
                    0, "the body is not valid gzip. Zip the file again, or leave out Content-Encoding: gzip.");
        }
        return Slice.of(bytes);
    }

    @Override
    public void end() {
        if (!stream.isWhole()) {
            throw new CsvFault(0, "the gzip data stops before its end. Send the whole file.");
        }
    }

    @Override
    public void close() {
        stream.close();
    }
}
