#!/usr/bin/env python3
"""Usage: upgrade.py FORMAT OLD/bin/almanac NEW/bin/almanac FOLDER PORT. See README.md."""
import copy, sys
from concurrent.futures import ThreadPoolExecutor
from rig import *

form, old, new, folder, port = int(sys.argv[1]), *sys.argv[2:5], int(sys.argv[5])
home, backups, recovered = folder + '/cluster', folder + '/backups', folder + '/recovered'


def each(work, items):
    with ThreadPoolExecutor(4) as pool: list(pool.map(work, items))


def load(t):
    t.replace(t.whole('A'))
    for _ in range(15): t.edit()
    t.replace(t.nightly('B'), overwrites=form == 1)
    if form > 1: t.merge(stands=False)
    for _ in range(15): t.edit()


def go_on(t):
    """The new release's features, on the old one's table."""
    t.edit()
    t.replace(t.nightly('C')); t.check('nightly')
    reply = t.write('POST', f'/uploads/{t.upload}/undo'); t.file = t.previous; t.saved(reply)
    t.merge(stands=True)
    reply = t.write('POST', '/columns', {'rename': {'a': 'c'}}); t.columns = ['id', 'c', 'b']; t.saved(reply)
    rows = t.whole('D')
    review = t.cluster.ok('POST', t.path + '/replace?review=true', t.csv(rows), key=uuid.uuid4().hex)
    t.edit()
    t.took(rows, t.write('POST', f'/uploads/{review["upload"]}/approve')); t.check('review')


def contains(was, now):
    if isinstance(was, dict): return isinstance(now, dict) and all(contains(v, now.get(k)) for k, v in was.items())
    if isinstance(was, list): return isinstance(now, list) and len(was) == len(now) and all(map(contains, was, now))
    return was == now


def story():
    c = start(old, home, port)
    c.ok('PUT', '/v1/tenants/acme', {})
    reader, revoked = (c.ok('POST', '/v1/tenants/acme/tokens', {'access': 'read'}) for _ in range(2))
    c.ok('DELETE', '/v1/tenants/acme/tokens/' + revoked['id'])
    busy = [Table(c, 'small', 200), Table(c, 'odd', 300, odd=' é,"/漢\n😀'), Table(c, 'medium', 20_000, 20), Table(c, 'large', 45_000, 900)]
    quiet, opened, dropped = (Table(c, name, 500) for name in ('quiet', 'opened', 'dropped'))
    tables = busy + [quiet, opened]
    each(load, tables + [dropped])
    dropped.write('DELETE', '')
    reads = [('GET', quiet.path + p, None) for p in ['/history', '/changes?after=0', f'/uploads/{quiet.upload}', f'/uploads/{quiet.upload}/edits'] + ['/edits'] * (form > 1)]
    if form > 1:
        for name, query, file, keys in [('ranges', 'match=cidr', 'net,site\n10.0.0.0/8,x\n10.1.0.0/16,y\n2001:db8::/32,z\n', ['10.1.2.3', '10.2.0.1', '2001:db8::1', '9.9.9.9']),
                                        ('cases', 'match=ignore_case', 'host,team\nWeb-1,x\nÉcole,y\n', ['WEB-1', 'école', 'no']),
                                        ('pairs', 'key=proto&key=port', 'proto,port,name\ntcp,443,https\nudp,53,dns\n', ['tcp,443', 'udp,53', 'udp,1'])]:
            c.ok('POST', f'/v1/tenants/acme/tables/{name}/replace?{query}', file.encode())
            reads.append(('POST', f'/v1/tenants/acme/tables/{name}/lookup', {'keys': keys, 'min_version': 1}))
    read = lambda: [{k: v for k, v in c.ok(*r).items() if k not in ('copy', 'stale')} for r in reads]
    before = read()
    cli(old, 'backup', backups, '--dir', home)
    backed_up = [copy.copy(t) for t in tables]
    for t in backed_up: t.edits, t.sent, t.states = dict(t.edits), list(t.sent), dict(t.states)
    rows = opened.whole('O'); parts = list(rows.items())
    upload = c.ok('POST', opened.path + '/uploads')['upload']
    c.ok('PUT', f'{opened.path}/uploads/{upload}/parts/1', opened.csv(dict(parts[:250])))
    opened.edit()
    log('loaded and backed up')

    upgraded = threading.Event()
    def write(t):
        while not upgraded.is_set(): t.edit(); time.sleep(.02)
    with ThreadPoolExecutor(4) as pool:
        writers = [pool.submit(write, t) for t in busy]
        time.sleep(5); c.kill()
        try: cli(new, 'up', '--dir', home); time.sleep(2)
        finally: upgraded.set()
        for writer in writers: writer.result()
    log('killed under load and upgraded, to level', c.ok('GET', '/v1/status')['level'])
    for request, was, now in zip(reads, before, read()):
        if not contains(was, now): wrong('a reply has changed', request, was, now)
    each(lambda t: (t.check('upgraded'), t.check_past('upgraded', 1000 if t.size < 1000 else 5), t.check_retries()), tables)
    if [c.call('GET', quiet.path, token=t['token'])[0] for t in (reader, revoked)] != [200, 401]: wrong('tokens')
    dropped.saved(dropped.write('POST', '/restore', {'version': dropped.version})); dropped.check('restored')
    c.ok('PUT', f'{opened.path}/uploads/{upload}/parts/2', opened.csv(dict(parts[250:])))
    reply = opened.write('POST', f'/uploads/{upload}/commit', {'parts': 2})
    opened.took(rows, reply); opened.check('open upload')
    log('checked')
    each(go_on, tables)
    c.kill(); cli(new, 'up', '--dir', home)
    each(lambda t: t.check('killed again'), tables)
    log('went on:', c.ok('GET', '/v1/status')['verdict'])
    cli(new, 'down', '--dir', home)

    log(cli(new, 'backup', backups, '--verify').strip())
    cli(new, 'recover', backups, '--dir', recovered, '--port', port, *(f'--{role}=1' for role in ('pointers', 'stores', 'committers', 'builders', 'serving')))
    c = Cluster(recovered)
    cli(new, 'token', 'resume', '--dir', recovered)
    for t in backed_up: t.cluster = c
    each(lambda t: (t.check('recovered'), t.check_retries(), go_on(t)), backed_up)
    if [c.call('GET', quiet.path, token=t['token'])[0] for t in (reader, revoked)] != [200, 401]: wrong('recovered tokens')
    log('recovered')


try: story()
finally:
    for started in (home, recovered):
        if os.path.exists(started): cli(new, 'down', '--dir', started, check=False)
log(len(findings), 'findings', counts)
sys.exit(bool(findings))
