package almanac.server.disk;

/** The port's limits on names and sizes. A valid name has no dot, so it can't step out of a folder. */
public final class ObjectRules {
    static final int MAX_NAME_LENGTH = 128;
    static final int MAX_OBJECT_BYTES = 1 << 30;

    private ObjectRules() {}

    public static boolean isName(String name) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            return false;
        }
        for (int i = 0; i < name.length(); i++) {
            char c = name.charAt(i);
            if (!(c >= 'a' && c <= 'z' || c >= '0' && c <= '9' || i > 0 && (c == '/' || c == '-'))) {
                return false;
            }
        }
        return true;
    }

    public static String checkName(String name) {
        if (!isName(name)) {
            throw new IllegalArgumentException("an object's name must match [a-z0-9][a-z0-9/-]{0,127}");
        }
        return name;
    }

    public static void checkRange(String name, long offset, long length) {
        checkName(name);
        if (offset < 0 || length < 0 || length > MAX_OBJECT_BYTES - offset) {
            throw outside(name, offset, length);
        }
    }

    public static void checkListing(String prefix, int limit) {
        if (limit < 1 || !(prefix.isEmpty() || isName(prefix))) {
            throw new IllegalArgumentException("a listing needs the start of a valid name, and a positive limit");
        }
    }

    public static IllegalArgumentException outside(String name, long offset, long length) {
        return new IllegalArgumentException(length + " bytes at " + offset + " don't fit the object " + name);
    }
}
