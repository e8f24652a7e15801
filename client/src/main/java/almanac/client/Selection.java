package almanac.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The rows to list or export: {@code Selection.ALL.where("team", "red")}. All conditions must hold. */
public final class Selection {
    /** Every row and column of the latest version. */
    public static final Selection ALL = new Selection(List.of());

    private final List<Map.Entry<String, Object>> options;

    private Selection(List<Map.Entry<String, Object>> options) {
        this.options = options;
    }

    /** Only rows whose cell is exactly that. */
    public Selection where(String column, String value) {
        boolean isPlain = column.indexOf(':') < 0 && value.indexOf(':') < 0 && !column.startsWith("\"");
        return where((isPlain ? column : '"' + column.replace("\"", "\"\"") + '"') + ":" + value);
    }

    /** The same as one text, {@code column:value}. If several columns fit, it is the one with the longest name. */
    public Selection where(String condition) {
        return with("where", condition);
    }

    /** Only rows with that text in any cell, in any case. Give it once. */
    public Selection containing(String text) {
        return with("contains", text);
    }

    public Selection atVersion(long version) {
        return with("version", version);
    }

    /** Only for an export: these columns, in this order. */
    public Selection withColumns(List<String> columns) {
        Selection next = this;
        for (String column : columns) {
            next = next.with("columns", column);
        }
        return next;
    }

    boolean isWhole() {
        return options.stream().allMatch(option -> option.getKey().equals("version"));
    }

    Call applyTo(Call call) {
        options.forEach(option -> call.option(option.getKey(), option.getValue()));
        return call;
    }

    private Selection with(String option, Object value) {
        List<Map.Entry<String, Object>> more = new ArrayList<>(options);
        more.add(Map.entry(option, value));
        return new Selection(more);
    }
}
