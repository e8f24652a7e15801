"""Recovers an older backup into $SCRATCH/c2, on the same ports, under a running client and a stopped one. It ends the first cluster."""
import rig
from rig import *
def run(*args): p = subprocess.run([os.environ['A'], *args], capture_output=True, text=True); print(args[0], p.returncode, (p.stdout + p.stderr)[-200:].strip())
px = Proxy(700); a = tenant('rec'); tok = token()['token']; t, same, late = a + '/t', a + '/same', a + '/late'
replace(t, 'k,v\na,old\n'); replace(same, 'k,v\na,same\n'); run('backup', S + '/b' + RUN, '--dir', DIR)
v = edit(t, dict(op='put', key='a', row={'v': 'LOSTROW'})); replace(late, 'k,v\na,LOSTROW\n')
readers = {n: Reader(px.urls, tok, n) for n in ('running', 'stopped')}
for r in readers.values(): ok(r.ask('keep', a)); assert r.get(t, 'a')['local'] and r.get(late, 'a')['local'] and r.get(same, 'a')['local']
readers['stopped'].close(); px.set('reset'); run('down', '--dir', DIR); rig.DIR = S + '/c2'
run('recover', S + '/b' + RUN, '--dir', rig.DIR, *'--set history_uploads=1000 --pointers 1 --stores 1 --committers 1 --builders 1 --serving 2 --port'.split(), str(PORT)); run('up', '--dir', rig.DIR); run('token', 'resume', '--dir', rig.DIR)
px.set('pass'); readers['stopped'] = Reader(px.urls, tok, 'stopped')
for step in range(3):
    for n, r in readers.items(): print(step, n, [r.get(x, 'a') for x in (t, same, late)], 'lost version', r.get(t, 'a', min=v), 'kept version', r.get(same, 'a', min=1), len(on_disk(r.folder, 'LOSTROW')))
    time.sleep(3); readers['stopped'].ask('keep', a)
for r in readers.values(): r.close()
