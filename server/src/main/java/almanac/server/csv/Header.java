package almanac.server.csv;

import java.util.List;

/**
 * What the top of a file says about its rows.
 *
 * @param width the header's cells, counting the empty ones that a spreadsheet leaves after the last name
 * @param line the line that holds the names
 * @param firstRowLine the line after them
 */
public record Header(List<String> names, int width, byte separator, int line, int firstRowLine) {}
