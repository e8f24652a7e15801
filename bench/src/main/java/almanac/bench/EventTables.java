package almanac.bench;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tables and events of {@code bench enrich}. Each tenant has four small tables, and an event needs a row of each: one by a range, and
 * one by another's answer. A tenant's prices are edited one at a time in a fixed order, so each version's rows are known in any process.
 */
record EventTables(int tenants, long seed) {
    static final String HOSTS = "hosts";
    static final String TEAMS = "teams";
    static final String SKUS = "skus";
    static final String NETS = "nets";
    static final List<String> TABLES = List.of(HOSTS, TEAMS, SKUS, NETS);

    private static final int HOST_ROWS = 200;
    private static final int TEAM_ROWS = 20;
    private static final int SKU_ROWS = 300;
    private static final int NET_ROWS = 32;
    static final int ROWS = HOST_ROWS + TEAM_ROWS + SKU_ROWS + NET_ROWS;

    private static final List<String> TEAM_NAMES = numbered("team-", TEAM_ROWS, "");
    private static final List<String> SITES = numbered("site-", NET_ROWS, "");
    private static final List<String> PRICES = numbered("", SKU_ROWS, ".50");
    private static final List<String> EDITED_PRICES = numbered("", 997, ".75");

    /** The first four are strings of its own, as in one that was parsed. The rest serve the check. */
    record Event(
            String tenant,
            String host,
            String sku,
            String address,
            int tenantNumber,
            int skuNumber,
            int netNumber,
            String team,
            String onCall) {
        /** @param version that of the tenant's prices */
        boolean isAnsweredBy(
                @Nullable String foundTeam,
                @Nullable String foundOnCall,
                @Nullable String site,
                @Nullable String price,
                long version) {
            long lastEdit = version - 1 - Math.floorMod(version - 1 + tenantNumber - skuNumber, SKU_ROWS);
            return team.equals(foundTeam)
                    && onCall.equals(foundOnCall)
                    && SITES.get(netNumber).equals(site)
                    && (lastEdit < 1 ? PRICES.get(skuNumber) : editedPrice(lastEdit)).equals(price);
        }
    }

    String tenant(int number) {
        return "e" + Long.toString(seed & 0xFFF, Character.MAX_RADIX) + "-" + number;
    }

    /** The header, and then the rows. Each has its key first, and the wanted cell second. */
    List<List<String>> lines(int tenant, String table) {
        int rows = List.of(HOST_ROWS, TEAM_ROWS, SKU_ROWS, NET_ROWS).get(TABLES.indexOf(table));
        return IntStream.range(-1, rows)
                .mapToObj(row -> switch (table) {
                    case HOSTS ->
                        row < 0
                                ? List.of("host", "team", "env")
                                : List.of("web-" + row, TEAM_NAMES.get(teamOf(tenant, row)), "prod");
                    case TEAMS ->
                        row < 0 ? List.of("team", "oncall") : List.of(TEAM_NAMES.get(row), onCall(tenant, row));
                    case SKUS -> row < 0 ? List.of("sku", "price") : List.of("sku-" + row, PRICES.get(row));
                    default -> row < 0 ? List.of("net", "site") : List.of(range(row), SITES.get(row));
                })
                .toList();
    }

    static String range(int net) {
        return "10." + net + ".0.0/16";
    }

    /** The key of a tenant's edit, which makes the version after its number. They count from 1. */
    static String editedSku(int tenant, long edit) {
        return "sku-" + (edit + tenant) % SKU_ROWS;
    }

    static String editedPrice(long edit) {
        return EDITED_PRICES.get((int) (edit % EDITED_PRICES.size()));
    }

    /** @param isUneven whether tenants are drawn by Zipf's law, or all alike */
    List<Event> events(int count, boolean isUneven) {
        double[] sums = new double[tenants];
        for (int tenant = 0; tenant < tenants; tenant++) {
            sums[tenant] = (tenant == 0 ? 0 : sums[tenant - 1]) + (isUneven ? 1.0 / (tenant + 1) : 1);
        }
        SplittableRandom random = new SplittableRandom(seed);
        Event[] events = new Event[count];
        for (int index = 0; index < count; index++) {
            int place = Arrays.binarySearch(sums, random.nextDouble(sums[tenants - 1]));
            int tenant = place < 0 ? -place - 1 : place;
            int host = random.nextInt(HOST_ROWS);
            int sku = random.nextInt(SKU_ROWS);
            int net = random.nextInt(NET_ROWS);
            int team = teamOf(tenant, host);
            events[index] = new Event(
                    tenant(tenant),
                    "web-" + host,
                    "sku-" + sku,
                    "10." + net + "." + random.nextInt(256) + "." + random.nextInt(256),
                    tenant,
                    sku,
                    net,
                    TEAM_NAMES.get(team),
                    onCall(tenant, team));
        }
        return Arrays.asList(events);
    }

    private int teamOf(int tenant, int host) {
        return Math.floorMod(seed + host + tenant, TEAM_ROWS);
    }

    private static String onCall(int tenant, int team) {
        return "person" + team + "@t" + tenant + ".example";
    }

    private static List<String> numbered(String before, int count, String after) {
        return IntStream.range(0, count)
                .mapToObj(number -> before + number + after)
                .toList();
    }
}
