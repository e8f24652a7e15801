"""The command line's long-running tools: a following backup, its recovery, and sync from a web server."""
import http.server, json, os, shutil, subprocess
import readers, stories
from net import log
from shape import TABLES
from stories import Story, csv, fact
from wire import *

def start(name, *a, **k): return subprocess.Popen(W.C.cli(*a), stdout=(o := open(f'{W.C.dir}/{name}.log', 'a')), stderr=o, **k)
def run_for(p, secs):
    end = now() + secs
    while now() < end and not STOP.value and p.poll() is None: time.sleep(.5)

def back_up():
    "A following backup, which is killed now and then. It ends with the faults."
    p = start('backup', 'backup', W.C.dir + '/backups', '--dir', W.C.dir, '--follow', '--keep', '1'); rec('backup', t=now())
    try: run_for(p, random.uniform(100, 250)); fact('Q4 a following backup waits out failures', p.poll() is None, p.poll())
    finally: p.kill(); p.wait()

def afterwards():
    "Recovers the newest point into a new cluster, and records all of its tables."
    C = W.C; d = C.dir + '/recovered'; port = C.port + 300; log('recovering'); old_token = C.tok
    for n in C.nodes: os.environ.get('KEEP_DISKS') or shutil.rmtree(C.folder(n), ignore_errors=True)
    fact('O2 O3 the backup verifies', start('recover', 'backup', C.dir + '/backups', '--verify').wait() == 0)
    try:
        if not fact('O2 O5 Q6 the backup recovers', start('recover', 'recover', C.dir + '/backups', '--dir', d, '--port', str(port), '--committers', '1', '--builders', '1', '--serving', '2', '--set', 'remote_zones=').wait(400) == 0): return
        nodes, C.nodes, C.tok = C.nodes, {n['id']: n for n in json.load(open(d + '/cluster.json'))['nodes']}, open(d + '/admin.token').read().strip()
        try:
            def ask(*a, **k):
                for _ in range(60):
                    if not isopen((r := C.r(pick(), *a, t=30, **k))[0]): break
                    time.sleep(1)
                return r
            fact('O6 a new admin token', ask('GET', '/v1/whoami', tok=old_token)[0] == 401)
            for t in TABLES:
                st, r, H = ask('GET', T(t) + '/export'); e = ask('POST', T(t) + '/lookup', {'keys': ['k1'], 'min_version': LATEST[t].value + 1})[1].get('error', {})
                if fact('O7 O8 versions jump', st == 200 and LATEST[t].value < int(H['Almanac-Version']) < 2 ** 53 and 'backup_version' in e, t, st, e):
                    readers.whole(t, readers.csv_rows(t, r['raw']), n=None, t0=now(), t1=now(), via='recovered', asked=e['backup_version'], v=e['backup_version'])
        finally: C.nodes = nodes
    finally:
        start('recover', 'down', '--dir', d).wait()
        if not os.environ.get('KEEP_DISKS'): shutil.rmtree(d, ignore_errors=True); shutil.rmtree(C.dir + '/backups', ignore_errors=True)

def sync(s):
    "Two syncs, which are killed in turn, follow a URL whose answers are often cut short."
    source = {'n': 1}
    class Source(http.server.BaseHTTPRequestHandler):
        def do_GET(h):
            n = source['n']; body = csv({f'r{i}': n for i in range(300)})
            if h.headers.get('If-None-Match') == f'"{n}"': h.send_response(304); h.end_headers(); return
            h.send_response(200); h.send_header('ETag', f'"{n}"'); h.send_header('Content-Length', len(body)); h.end_headers(); h.wfile.write(body[:body.index(b'r250')] if rnd() < .2 else body)
        def log_message(*_): pass
    server = http.server.ThreadingHTTPServer(('127.0.0.1', W.C.port + 600), Source); threading.Thread(target=server.serve_forever, daemon=True).start()
    s.replace({f'r{i}': 0 for i in range(300)}); s.patch('r0', v='edit'); s.merge({'r1': 'merge'}); base = f'{W.C.dir}/sync'; os.makedirs(base, exist_ok=True); open(base + '/token', 'w').write(s.token('edit')['token'])
    json.dump({'sources': [{'table': s.name, 'from': f'http://127.0.0.1:{W.C.port + 600}/a.csv', 'every_seconds': 2}]}, open(base + '/sources.json', 'w')); seen = [0]; after = s.v
    one = lambda: start('sync', 'sync', base + '/sources.json', '--spool', base, '--token-file', base + '/token', '--url', ','.join(n['url'] for n in W.C.nodes.values())); ps = [one(), one()]
    try:
        while not STOP.value:
            s.until('Y1 Y8 sync keeps a table current', 240, lambda: s.rows(['r299'])[0]['v'] == str(source['n'])) if rnd() < .5 else time.sleep(random.uniform(1, 8))
            for c in (d := s.ok('GET', f'/changes?after={after}'))['changes']:
                st, r = s.do('POST', '/history/lookup', {'version': c['version'], 'keys': ['r0', 'r1', 'r2', 'r299']})
                if st != 200: continue
                got = [x and x['v'] for x in r['rows']]; s.holds('Y5 sync loads whole files, and keeps edits and merges', got[:2] == ['edit', 'merge'] and got[2] == got[3], got)
                s.holds('Y4 Y6 no file twice, and no older one', int(got[2]) > seen[-1], got, seen); seen.append(int(got[2]))
            after = d['version']; source['n'] += 1
            if rnd() < .15: i = ch((0, 1)); time.sleep(random.uniform(1, 5)); ps[i].kill(); ps[i].wait(); ps[i] = one()
    finally: [p.kill() for p in ps]; server.shutdown(); server.server_close()

def plan(): return [('tools', [(1, back_up), (1, stories.tell, sync)])]
