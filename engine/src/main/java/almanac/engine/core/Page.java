package almanac.engine.core;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One page of a listing. {@code next} is the cursor of the following page, or null at the end. */
public record Page<T>(List<T> items, @Nullable String next) {
    /** The first page of items that each serve as the cursor of what follows them. */
    public static <T> Page<T> of(Stream<T> items, int limit, Function<T, String> cursor) {
        List<T> page = items.limit(limit + 1L).toList();
        return page.size() <= limit
                ? new Page<>(page, null)
                : new Page<>(page.subList(0, limit), cursor.apply(page.get(limit - 1)));
    }

    public static AlmanacException badCursor() {
        return ErrorCode.INVALID_REQUEST.because("That cursor is not from this listing. Start again without one.");
    }

    /** A cursor made of numbers. */
    public static String cursor(long... numbers) {
        return Arrays.stream(numbers).mapToObj(Long::toHexString).collect(Collectors.joining("-"));
    }

    public static long[] numbers(String cursor, int count) {
        if (!cursor.matches("[0-9a-f]{1,16}(-[0-9a-f]{1,16}){" + (count - 1) + "}")) {
            throw badCursor();
        }
        return Arrays.stream(cursor.split("-"))
                .mapToLong(HexFormat::fromHexDigitsToLong)
                .toArray();
    }
}
