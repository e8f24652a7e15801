"""two.py FOLDER. Two remote zones, of two nodes and of one. During a cut, tables are changed in many ways at home, and remote nodes restart on
old and empty disks. Every answer is held against the export of its version, and `almanac enrich` runs in a remote zone throughout."""
from common import *
import csv, io, threading
os.environ['ALMANAC_JAVA_OPTIONS'] = '-Xmx700m -XX:+UseSerialGC -XX:TieredStopAtLevel=1'
r, H, E, U = Rig(sys.argv[1]), 'th', 'te', 'tu'
TABLES, KEYS = ['edited', 'columns', 'reviewed', 'remade', 'purged', 'still'], ['k1', 'k2', 'k7', 'k900', 'k19999', 'nobody']
truth, answers, events, done = {}, [], [], threading.Event()
def write(method, table, path='', body=None, **k):
    code, reply = r.call(core, method, T + table + path, body, 60, **k); assert code == 200, (table, path, code, reply)
    code, about = r.call(core, 'GET', T + table)
    if code == 200:
        rows = {row['id']: row for row in csv.DictReader(io.StringIO(r.call(core, 'GET', f'{T}{table}/export?version={about["version"]}')[1].decode()))}
        truth[table, about['version']] = [rows.get(key) for key in KEYS]
    return reply
def file(generation): return subprocess.run([HERE + '/gen', '20000', str(generation)], capture_output=True).stdout
def look(node, table): return r.call(node, 'POST', T + table + '/lookup', {'keys': KEYS}, 4)
def poll(node):
    while not done.wait(.15):
        for table in TABLES: answers.append((node, table, *look(node, table)))
def show(title):
    log(title)
    for node in far:
        replies = list(ThreadPoolExecutor(6).map(lambda t: look(node, t)[1], TABLES))
        print('   ', node, r.call(node, 'GET', '/health')[0], [x['error']['code'] if 'error' in x else f'{x["version"]}{"s" * x["stale"]}@{x.get("copy")}' for x in replies], flush=True)
    if events: print('    enrich', {k: v for k, v in events[-1].items() if not k.endswith('_row')}, flush=True)
def holding(text): return sh('sh', '-c', f'grep -rlaF {text} {" ".join(r.nodes[n]["folder"] for n in far)} {r.dir}/local /dev/null || true').split()
def restart(node, disk=None):
    folder = r.nodes[node]['folder']; r.kill(node)
    if disk: sh('find', folder, '-mindepth', 1, '-delete')
    if disk and disk != 'empty': sh('cp', '-a', disk + '/.', folder)
    r.start(node)
def snapshot(node, name):
    pid = r.st['pids'][node]; os.kill(pid, signal.SIGSTOP); sh('cp', '-a', r.nodes[node]['folder'], f'{r.dir}/{name}'); os.kill(pid, signal.SIGCONT); return f'{r.dir}/{name}'
def feed():
    while not done.wait(.3): enrich.stdin.write('{"k":"k7"}\n'); enrich.stdin.flush()
enrich = None
try:
    r.network([H, E, U], {(H, E): 80, (H, U): 120, (E, U): 160})
    r.cluster([(H, 'pointer,store,commit,build,serve@home')] + [(E, 'serve@eu')] * 2 + [(U, 'serve@us')], remote_zones='eu,us', default_copies=1)
    assert r.ready(); core, eu, us = r.having('commit')[0], r.having('serve', E), r.having('serve', U); far = eu + us
    r.call(core, 'PUT', '/v1/tenants/acme', {})
    for table in TABLES: write('POST', table, '/replace', file(1))
    write('PUT', 'purged', '/rows/k7', {'value': 'SECRETROW'}); write('PUT', 'remade', '/rows/k7', {'value': 'FORMERLIFE'})
    for node in far: threading.Thread(target=poll, args=[node], daemon=True).start()
    enrich = subprocess.Popen(['ip', 'netns', 'exec', 'rg-' + E, r.al, 'enrich', '--tenant', 'acme', '--local-dir', r.dir + '/local', '--url', ','.join(r.nodes[n]['url'] for n in eu), *(t + '=k' for t in TABLES)],
                              env=os.environ | {'ALMANAC_TOKEN': r.st['token']}, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    threading.Thread(target=feed, daemon=True).start(); threading.Thread(target=lambda: [events.append(json.loads(line)) for line in enrich.stdout], daemon=True).start()
    time.sleep(6); show('at first'); verdict(r, core)
    r.cut(E); r.cut(U); time.sleep(4); old = {n: snapshot(n, 'old-' + n) for n in far}; r.heal(E); r.heal(U)
    write('POST', 'edited', '/replace', file(2)); write('PUT', 'edited', '/rows/k7', {'value': 'second'}); write('PUT', 'columns', '/rows/k1', {'value': 'second'})
    time.sleep(8); show('after a first cut, in which the disks were copied')

    r.cut(E); r.cut(U)
    write('PUT', 'edited', '/rows/k7', {'value': 'third'})
    write('POST', 'columns', '/columns', {'rename': {'value': 'price'}, 'add': ['value']}); write('PATCH', 'columns', '/rows/k7', {'value': 'new column'}); write('POST', 'columns', '/columns', {'remove': ['price']})
    review = write('POST', 'reviewed', '/replace?review=true', file(3)); write('PUT', 'reviewed', '/rows/k2', {'value': 'in review'}); write('POST', 'reviewed', f'/uploads/{review["upload"]}/approve', {})
    write('DELETE', 'remade', headers={'Almanac-Confirm': 'remade'}); write('POST', 'remade', '/replace', b'id,other\nk7,again\n')
    write('DELETE', 'purged', '/rows/k7'); write('POST', 'purged', '/purge', {}, headers={'Almanac-Confirm': 'purged'})
    time.sleep(5); show('in the second cut'); verdict(r, core); log('files with the purged row:', holding('SECRETROW'))
    restart(eu[0], old[eu[0]]); restart(us[0]); r.ready(us, 25); time.sleep(5); show(f'{eu[0]} on its old disk, {us[0]} on its own')
    restart(us[0], old[us[0]]); restart(eu[0], 'empty'); time.sleep(15); show(f'{eu[0]} on an empty disk, {us[0]} on its old one')
    r.heal(U); r.ready(us, 20); time.sleep(4); show('one zone is back')
    restart(eu[0], old[eu[0]]); restart(eu[1]); r.ready(eu[1:], 25); time.sleep(5); show(f'{eu[0]} on its old disk, {eu[1]} on its own')
    r.heal(E); r.ready(far, 30); time.sleep(10); show('both are back'); verdict(r, core)
    for n in range(12):
        if not holding('SECRETROW'): break
        time.sleep(5)
    log('files with the purged row:', holding('SECRETROW')); show('at the end')
finally:
    done.set(); top, wrong = collections.Counter(), []
    for node, table, code, reply in answers:
        if code == 200 and (reply['version'] < top[node, table] or reply['rows'] != truth.get((table, reply['version']))) or code == 404 and table != 'remade': wrong.append((node, table, top[node, table], reply))
        if code == 200: top[node, table] = max(top[node, table], reply['version'])
    for event, table in ((e, t) for e in events for t in TABLES if t + '_version' in e):
        version = event[table + '_version']
        if version < top[table] or event[table + '_row'] != truth.get((table, version), [0] * 3)[2]: wrong.append((table, event))
        top[table] = version
    log('CHECK:', dict(collections.Counter(a[2] for a in answers)), len(events), 'events, with errors:', sum(any(k.endswith('_error') for k in e) for e in events), 'wrong:', len(wrong), wrong[:3])
    if enrich: enrich.kill()
    r.down()
