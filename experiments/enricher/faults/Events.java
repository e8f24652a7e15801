import almanac.client.Almanac;
import almanac.client.Enriched;
import almanac.client.EnrichmentPlan;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** An event is a number, the time at which it was due, a tenant and a host. One in 50 is of a tenant that never existed, each of another. */
final class Events {
    static final EnrichmentPlan<String> PLAN = EnrichmentPlan.<String>byTenant(event -> event.split(" ")[2])
            .lookUp("hosts", event -> event.split(" ")[3])
            .thenLookUp("teams", event -> event.value("hosts", "team"));

    private static long firstMillis;

    /** Gives 500 a second. The tenant "rare" has events only while a file of that name exists. */
    static String next(long number) {
        firstMillis = firstMillis == 0 ? System.currentTimeMillis() : firstMillis;
        long dueMillis = firstMillis + 2 * number;
        LockSupport.parkUntil(dueMillis);
        String tenant = number % 50 == 7 ? "ghost" + dueMillis
                : number % 50 == 9 && Files.exists(Path.of("rare")) ? "rare" : "t" + number % 20;
        return number + " " + dueMillis + " " + tenant + " h" + number % 97;
    }

    static String join(Enriched<String> event) {
        return event.event() + " " + event.failure().map(why -> "failed:" + why.code()).orElseGet(() -> event.value("teams", "oncall"));
    }

    static void print(String enriched) {
        System.out.println(enriched + " " + System.currentTimeMillis());
    }

    static Almanac connect(String url) throws IOException {
        return Almanac.connect(url, Files.readString(Path.of("token")));
    }

    static Lookups open(Almanac almanac, String folder) {
        return almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(Path.of(folder)));
    }
}
