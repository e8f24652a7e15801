"""A client and `almanac enrich` that start from a folder with a token that was revoked meanwhile."""
from rig import *
url = 'http://127.0.0.1:%d' % PORT; a = tenant('rev'); tok = token(); replace(a + '/t', 'k,v\na,SECRET\n'); r = Reader(url, tok['token'], 'rev'); ok(r.ask('keep', a)); r.close()
for copy in 'xy': shutil.copytree(r.folder, r.folder + copy)
ok(api('DELETE', '/v1/tokens/' + tok['id'])); r = Reader(url, tok['token'], 'rev')
for i in range(8): print(r.get(a + '/t', 'a')); time.sleep(.05 * i * i)
r.close()
for copy in 'xy':
    p = subprocess.run([os.environ['A'], 'enrich', 't=k', '--tenant', a, '--url', url, '--local-dir', r.folder + copy], input=b'{"k":"a"}\n', capture_output=True, env=dict(os.environ, ALMANAC_TOKEN=tok['token']))
    print(p.returncode, p.stdout, p.stderr, on_disk(r.folder + copy, 'SECRET'))
