package almanac.engine.catalog;

/** The moment of the latest backup that holds every table, by the clock of the machine that took it. */
public record LastBackup(long wallMillis) {
    public static final Family<LastBackup> FAMILY = Family.of("backup", LastBackup.class);
}
