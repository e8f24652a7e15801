package almanac.server.shapes;

import almanac.format.snapshot.Lines;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the types that {@code Cbor} codes, with all that they may hold: a line for each field, constant and subtype. */
final class RecordShapes {
    /** Ends the name of a field that is left out while it is null or empty. */
    static final String OPTIONAL = "?";

    private final SortedSet<String> lines;
    private final Set<Class<?>> seen = new HashSet<>();

    RecordShapes(SortedSet<String> lines) {
        this.lines = lines;
    }

    /** Returns its name in the listing. */
    String add(Type type) {
        if (type instanceof ParameterizedType generic) {
            return Stream.of(generic.getActualTypeArguments())
                    .map(this::add)
                    .collect(Collectors.joining(", ", add(generic.getRawType()) + "<", ">"));
        }
        if (!(type instanceof Class<?> plain)) {
            return type.getTypeName();
        }
        if (plain.isArray()) {
            return add(plain.componentType()) + "[]";
        }
        if (plain.getName().startsWith("almanac.") && seen.add(plain)) {
            describe(plain);
        }
        return nameOf(plain.getName());
    }

    /** For a type that codes its own bytes. */
    void leaveOut(Class<?> type) {
        seen.add(type);
    }

    /** Without its package, so that it can move. */
    static String nameOf(String className) {
        return className.replaceFirst(".*[./]", "").replace('$', '.');
    }

    private void describe(Class<?> type) {
        String name = nameOf(type.getName());
        if (type.isEnum()) {
            Stream.of(type.getEnumConstants())
                    .forEach(value -> lines.add("enum " + name + " " + ((Enum<?>) value).name()));
        } else if (type.isSealed()) {
            for (Class<?> subtype : type.getPermittedSubclasses()) {
                JsonTypeName tag = subtype.getAnnotation(JsonTypeName.class);
                lines.add("choice " + name + " " + (tag == null ? "" : tag.value() + ": ") + add(subtype));
            }
        } else if (type.isRecord()) {
            lines.add("record " + name);
            for (RecordComponent field : type.getRecordComponents()) {
                if (!field.getAccessor().isAnnotationPresent(JsonIgnore.class)) {
                    lines.add("record %s %s%s: %s"
                            .formatted(
                                    name,
                                    field.getName(),
                                    isOptional(type, field) ? OPTIONAL : "",
                                    add(field.getGenericType())));
                }
            }
        }
    }

    /** The formats know nothing of Jackson, so {@code Cbor} itself leaves out {@link Lines}. */
    private static boolean isOptional(Class<?> type, RecordComponent field) {
        return field.getAccessor().isAnnotationPresent(JsonInclude.class)
                || type.isAnnotationPresent(JsonInclude.class)
                || field.getType() == Lines.class;
    }
}
