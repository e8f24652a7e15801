package almanac.engine.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class HeapSharesTest {
    private static final long MIB = 1 << 20;

    static Stream<List<Role>> severalRoles() {
        return IntStream.range(0, 1 << Role.values().length)
                .mapToObj(bits -> IntStream.range(0, Role.values().length)
                        .filter(index -> (bits >> index & 1) != 0)
                        .mapToObj(index -> Role.values()[index])
                        .toList())
                .filter(roles -> roles.size() > 1);
    }

    @ParameterizedTest
    @MethodSource("severalRoles")
    void nodeWithRoomLeftTakesRequestsAsLargeAsOneWithASingleRole(List<Role> roles) {
        HeapShares shares = new HeapShares(2048 * MIB, roles);
        assertThat(shares.budgetBytes(shares.tableBytes() / 5, shares.objectBytes() / 5 / HeapShares.OBJECT_BYTES))
                .isEqualTo(shares.heapBytes() / (roles.contains(Role.BUILD) ? 4 : 3));
    }

    @ParameterizedTest
    @MethodSource("severalRoles")
    void boundsOfSeveralRolesAddUpToLessThanTheLeastHeap(List<Role> roles) {
        assertBoundsFitAsItFills(roles);
    }

    @Test
    void boundsOfAServingNodeAddUpToLessThanTheLeastHeap() {
        assertBoundsFitAsItFills(List.of(Role.SERVE));
    }

    @ParameterizedTest
    @EnumSource(names = {"POINTER", "STORE", "COMMIT"})
    void boundsOfANodeThatOnlyKeepsDataAddUpToLessThanTheLeastHeap(Role role) {
        assertBoundsFitAsItFills(List.of(role));
    }

    private static void assertBoundsFitAsItFills(List<Role> roles) {
        IntStream.rangeClosed(0, 8).forEach(eighths -> assertBoundsFit(roles, eighths));
    }

    private static void assertBoundsFit(List<Role> roles, int eighthsFilled) {
        long heap = (roles.contains(Role.BUILD) ? 512 : 256) * MIB;
        HeapShares shares = new HeapShares(heap, roles);
        long cache = shares.cacheBytes();
        long tables = shares.tableBytes() * eighthsFilled / 8;
        long objects = roles.contains(Role.STORE) ? shares.objectBytes() * eighthsFilled / 8 : 0;
        long budget = shares.budgetBytes(tables, objects / HeapShares.OBJECT_BYTES);
        // An idle node as measured, trailing puts, requests, tables, small files and the workspace.
        long sum = 25 * MIB + heap / 32 + budget + tables + cache + 2 * cache;
        for (Role role : roles) {
            sum += switch (role) {
                // The log, the feed, and the map a second time.
                case POINTER -> heap / 32 + heap / 32 + tables / 3;
                // Recent puts, and the list.
                case STORE -> heap / 64 + objects;
                // Writers, and the output of last rounds.
                case COMMIT -> 2 * cache;
                // Text, the outbox, and the cleaner's listings.
                case BUILD -> heap / 16 + 64 * MIB + cache * 3 / 4;
                case SERVE -> cache;
            };
        }

        assertThat(sum).isLessThan(heap);
    }
}
