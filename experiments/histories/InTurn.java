/**
 * InTurn FOLDER CLASSES LIB...: has the OneHolder of each build meet a slice in turn, in one process, so that a busy machine slows
 * all alike. FOLDER has 0.csv and 1.csv from `bench csv --rows 10M --night N`. CLASSES has OneHolder, and each LIB a build's jars.
 * Run it as a node runs, with -XX:+UseZGC -XX:-DoEscapeAnalysis.
 */
void main(String[] words) throws Exception {
    List<IntFunction<long[]>> builds = new ArrayList<>();
    for (int build = 2; build < words.length; build++) {
        List<URL> path = new ArrayList<>(List.of(Path.of(words[1]).toUri().toURL()));
        for (Path jar : Files.list(Path.of(words[build])).toList()) path.add(jar.toUri().toURL());
        var loader = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        builds.add((IntFunction<long[]>) loader.loadClass("almanac.engine.rebase.OneHolder").getConstructor(String.class).newInstance(words[0]));
    }
    long[][][] sums = new long[2][builds.size()][5];
    int slices = Integer.getInteger("slices", 140);
    for (int number = 0; number < slices; number++) {
        for (int build = 0; build < builds.size(); build++) {
            long[] spent = builds.get(build).apply(number);
            for (int at = 0; at < 5 && number >= 60; at++) sums[number % 2][build][at] += spent[at];
        }
    }
    for (int night = 0; night < 2; night++) {
        for (long[] sum : sums[night]) {
            IO.println("replace %d: walk %d ns, rows and rule %d ns, %d bytes, digest %x".formatted(night + 1, sum[1] / sum[0], sum[2] / sum[0], sum[3] / sum[0], sum[4]));
        }
    }
}
