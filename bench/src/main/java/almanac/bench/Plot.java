package almanac.bench;

import java.util.List;

/** Draws a soak as SVG: a panel for each kind of curve, from zero up, over a shared axis of minutes. */
final class Plot {
    private static final int PANEL_WIDTH = 560;
    private static final int PANEL_HEIGHT = 230;
    private static final int LEFT = 60;
    private static final int TOP = 30;
    private static final int WIDTH = 340;
    private static final int HEIGHT = 160;
    private static final int TICKS = 4;
    private static final List<String> COLOURS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#555555");

    private final StringBuilder svg = new StringBuilder();
    private final List<Double> seconds;

    private Plot(List<Double> seconds) {
        this.seconds = seconds;
    }

    static String svg(List<Double> seconds, List<Curve> curves) {
        Plot plot = new Plot(seconds);
        Curve.Kind[] kinds = Curve.Kind.values();
        plot.add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='11'>",
                2 * PANEL_WIDTH, Math.ceilDiv(kinds.length, 2) * PANEL_HEIGHT);
        plot.add("<rect width='100%%' height='100%%' fill='white'/>");
        for (Curve.Kind kind : kinds) {
            int x = kind.ordinal() % 2 * PANEL_WIDTH + LEFT;
            plot.add("<g transform='translate(%d,%d)'>", x, kind.ordinal() / 2 * PANEL_HEIGHT + TOP);
            plot.panel(
                    kind.title,
                    curves.stream()
                            .filter(curve -> curve.kind() == kind && curve.isKnown())
                            .toList());
            plot.add("</g>");
        }
        plot.add("</svg>");
        return plot.svg.toString();
    }

    private void panel(String title, List<Curve> curves) {
        double highest = curves.stream()
                .flatMap(curve -> curve.values().stream())
                .filter(value -> value > 0)
                .reduce(Math::max)
                .orElse(1.0);
        double magnitude = Math.pow(10, Math.floor(Math.log10(highest / TICKS)));
        double top = TICKS * magnitude * Math.ceil(highest / TICKS / magnitude);
        add("<text y='-12' font-size='13' font-weight='bold'>%s</text>", title);
        for (int tick = 0; tick <= TICKS; tick++) {
            int y = HEIGHT - tick * HEIGHT / TICKS;
            add("<line x2='%d' y1='%d' y2='%d' stroke='#ddd'/>", WIDTH, y, y);
            String label = Report.format(magnitude < 1 ? "%.2f" : "%,.0f", top * tick / TICKS);
            add("<text x='-6' y='%d' text-anchor='end'>%s</text>", y + 4, label);
            add(
                    "<text x='%d' y='%d' text-anchor='middle'>%.1f min</text>",
                    tick * WIDTH / TICKS, HEIGHT + 16, seconds.getLast() / 60 * tick / TICKS);
        }
        for (int number = 0; number < curves.size(); number++) {
            String colour = COLOURS.get(number % COLOURS.size());
            line(curves.get(number).values(), top, colour);
            add(
                    "<text x='%d' y='%d' fill='%s'>%s</text>",
                    WIDTH + 8, 8 + 15 * number, colour, curves.get(number).name());
        }
    }

    private void line(List<Double> values, double top, String colour) {
        StringBuilder points = new StringBuilder();
        for (int i = 0; i < values.size(); i++) {
            if (!values.get(i).isNaN()) {
                points.append(Report.format(
                        "%.1f,%.1f ", WIDTH * seconds.get(i) / seconds.getLast(), HEIGHT * (1 - values.get(i) / top)));
            }
        }
        add("<polyline fill='none' stroke='%s' points='%s'/>", colour, points);
    }

    private void add(String pattern, Object... values) {
        svg.append(Report.format(pattern, values)).append('\n');
    }
}
