import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicInteger;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** PostgreSQL's bulk load: parallel COPYs, and then the primary key. Arguments: the CSV file, and a JDBC URL. */
final class PostgresLoad {
    private static final int MOST_COPIES = 16;

    public static void main(String[] arguments) throws Exception {
        String url = arguments[1];
        try (Connection connection = DriverManager.getConnection(url);
                Statement sql = connection.createStatement()) {
            long startNanos = System.nanoTime();
            Csv csv = Csv.map(arguments[0]);
            sql.execute("create table prices(sku text collate \"C\" not null, price text, team text)");
            AtomicInteger next = new AtomicInteger();
            int copies = Math.min(MOST_COPIES, Peer.CORES);
            Peer.parallel(copies, copies, _ -> copy(url, csv, next));
            sql.execute("alter table prices set (parallel_workers = 15); alter table prices add primary key (sku)");
            String key = new String(csv.randomKey());
            Peer.check(number(sql, "select count(*) from prices where sku = '" + key + "'") == 1, "a key is missing");
            Peer.print("load_seconds", Peer.secondsSince(startNanos));
            Peer.check(number(sql, "select count(*) from prices") == csv.rows(), "rows are missing");
        }
    }

    private static void copy(String url, Csv csv, AtomicInteger next) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url)) {
            CopyIn in = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("copy prices from stdin (format csv)");
            for (int chunk; (chunk = next.getAndIncrement()) < csv.chunks(); ) {
                byte[] lines = csv.chunk(chunk);
                in.writeToCopy(lines, 0, lines.length);
            }
            in.endCopy();
        }
    }

    private static long number(Statement sql, String query) throws SQLException {
        try (ResultSet result = sql.executeQuery(query)) {
            result.next();
            return result.getLong(1);
        }
    }
}
