"""times.py TABLE KEY COLUMN: times 21 rounds of changes of a table's columns, each until a lookup shows it. See api.py for the cluster."""
import statistics, sys, time, urllib.parse
from api import ok
table, key, column = sys.argv[1:]
path, times = '/tables/' + table, {}
def timed(what, method, route, body, shows):
    start = time.perf_counter()
    reply = ok(method, path + route, body)
    row = ok('GET', f"{path}/rows/{urllib.parse.quote(key)}?min_version={reply['version']}")['row']
    times.setdefault(what, []).append(1000 * (time.perf_counter() - start))
    assert shows(row), (what, row)
    return reply
cell = ok('GET', f'{path}/rows/{urllib.parse.quote(key)}')['row'][column]
for turn in range(21):
    added, renamed = f'added{turn}', f'renamed{turn}'
    timed('add', 'POST', '/columns', {'add': [added]}, lambda row: row[added] == '')
    timed('rename', 'POST', '/columns', {'rename': {column: renamed}}, lambda row: row[renamed] == cell and column not in row)
    removal = timed('remove', 'POST', '/columns', {'remove': [renamed]}, lambda row: renamed not in row)
    timed('undo', 'POST', f"/uploads/{removal['upload']}/undo", None, lambda row: row[renamed] == cell)
    column = renamed
for what, all in times.items(): print(f'{what}: median {statistics.median(all):.0f} ms, longest {max(all):.0f} ms')
