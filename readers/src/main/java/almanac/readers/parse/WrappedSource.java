package almanac.readers.parse;

import almanac.engine.port.RowParser;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads the rows of another source in its own way, and leaves all else to that. */
interface WrappedSource extends RowParser.Source {
    RowParser.Source file();

    @Override
    default List<String> header() {
        return file().header();
    }

    @Override
    default List<String> headerFor(Supplier<List<String>> tableColumns) {
        return file().headerFor(tableColumns);
    }

    @Override
    default CompletableFuture<String> skip() {
        return file().skip();
    }

    @Override
    default void close() {
        file().close();
    }
}
