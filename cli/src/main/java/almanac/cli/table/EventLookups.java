package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.client.AlmanacClientException;
import almanac.client.Enriched;
import almanac.client.EnrichmentPlan;
import almanac.client.EnrichmentPlan.Field;
import almanac.client.Key;
import almanac.client.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The lookups that {@code almanac enrich} is given: the plan that they make, the fields that they read, and those that they add. */
final class EventLookups {
    private static final Pattern LOOKUP =
            Pattern.compile("(?:(?<name>[^:=]+):)?(?<table>(?:[^:=/]+/)?(?<own>[^:=/]+))=(?<fields>[^,]+(?:,[^,]+)*)");

    /** A lookup's name, and those of the fields that it adds. */
    private record Added(String name, String version, String stale, String row, String error) {
        Added(String name) {
            this(name, name + "_version", name + "_stale", name + "_row", name + "_error");
        }
    }

    private final List<Added> added = new ArrayList<>();

    /** The fields that are read, and the objects that they are in. */
    private final Set<String> paths = new HashSet<>();

    private EnrichmentPlan<EventLine> plan;

    /** @param tenant that of all events, or null if each has its own in that field */
    EventLookups(List<String> lookups, @Nullable String tenant, String tenantField) {
        plan = EnrichmentPlan.byTenant(tenant != null ? _ -> tenant : fieldOf(tenantField));
        lookups.forEach(this::add);
    }

    EnrichmentPlan<EventLine> plan() {
        return plan;
    }

    EventLine read(byte[] line) {
        return EventLine.of(line, paths);
    }

    Map<String, @Nullable Object> fieldsFor(Enriched<EventLine> event) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (Added names : added) {
            Rows answer = event.answer(names.name());
            AlmanacClientException failure = answer.failure().orElse(null);
            if (failure != null) {
                fields.put(names.error(), failure.code());
                continue;
            }
            if (answer.version() > 0) {
                fields.put(names.version(), answer.version());
            }
            if (answer.stale()) {
                fields.put(names.stale(), true);
            }
            fields.put(names.row(), answer.row(0).orElse(null));
        }
        return fields;
    }

    private void add(String lookup) {
        Matcher parts = LOOKUP.matcher(lookup);
        if (!parts.matches()) {
            throw new Failure(
                    Exit.USAGE, "'" + lookup + "' is not a lookup. Write it like hosts=host or teams=hosts_row.team");
        }
        String name = parts.group(parts.group("name") != null ? "name" : "own");
        List<String> fields = List.of(parts.group("fields").split(","));
        if (fields.stream().allMatch(field -> sourceOf(field) == null)) {
            plan = plan.lookUp(
                    name,
                    parts.group("table"),
                    joined(fields.stream().map(this::fieldOf).toList()));
        } else {
            plan = plan.thenLookUp(
                    name,
                    parts.group("table"),
                    joined(fields.stream().map(this::cellOf).toList()));
        }
        added.add(new Added(name));
    }

    /** The earlier lookup in whose row the field is. */
    private @Nullable Added sourceOf(String field) {
        return added.stream()
                .filter(earlier -> field.startsWith(earlier.row() + "."))
                .findFirst()
                .orElse(null);
    }

    private Field<Enriched<EventLine>> cellOf(String field) {
        Added source = sourceOf(field);
        if (source == null) {
            Field<EventLine> own = fieldOf(field);
            return event -> own.of(event.event());
        }
        String column = field.substring(source.row().length() + 1);
        return event -> event.value(source.name(), column);
    }

    private Field<EventLine> fieldOf(String path) {
        for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
            paths.add(path.substring(0, end));
        }
        return event -> event.text(path);
    }

    private static <T> Field<T> joined(List<Field<T>> cells) {
        if (cells.size() == 1) {
            return cells.getFirst();
        }
        return event -> {
            List<String> key = new ArrayList<>();
            for (Field<T> cell : cells) {
                String text = cell.of(event);
                if (text == null) {
                    return null;
                }
                key.add(text);
            }
            return Key.of(key);
        };
    }
}
